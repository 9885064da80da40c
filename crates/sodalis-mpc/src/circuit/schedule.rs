//! Instruction scheduling and register allocation.

use super::builder::Node;
use super::{Circuit, Instruction, Layer, Operation};

pub(super) fn compile_circuit(nodes: &[Node], outputs: &[usize]) -> Circuit {
    let mut use_counts = count_uses(nodes, outputs);
    let mut registers = vec![0; nodes.len()];
    let mut free_registers = Vec::new();
    let mut register_count = 0;
    let mut layers = Vec::new();
    for node_indices in order_nodes(nodes, outputs, &use_counts) {
        let mut layer = Layer::default();
        for index in node_indices {
            let target = free_registers.pop().unwrap_or(register_count);
            register_count = register_count.max(target + 1);
            registers[index] = target;
            let locate = |operands: [usize; 2]| operands.map(|node| registers[node]);
            let operation = match nodes[index].operation {
                Operation::Xor(operands) => Operation::Xor(locate(operands)),
                Operation::AndPublic(operands) => Operation::AndPublic(locate(operands)),
                Operation::And(operands) => {
                    layer.gate_registers.push(target);
                    Operation::And(locate(operands))
                }
                Operation::AndXor(operands) => {
                    layer.gate_registers.push(target);
                    Operation::AndXor(operands.map(|node| registers[node]))
                }
                Operation::OpenXor(operands) => {
                    layer.opened_registers.push(target);
                    Operation::OpenXor(locate(operands))
                }
                Operation::MoveCells([node], map) => Operation::MoveCells([registers[node]], map),
                source => source,
            };
            layer.instructions.push(Instruction { operation, target });
            for &operand in nodes[index].operation.get_operands() {
                use_counts[operand] -= 1;
                if use_counts[operand] == 0 {
                    free_registers.push(registers[operand]);
                }
            }
        }
        layers.push(layer);
    }
    let output_registers = outputs.iter().map(|&node| registers[node]).collect();
    Circuit { layers, register_count, output_registers }
}

/// Returns how often each node is used by `outputs` and by the nodes on which they depend.
fn count_uses(nodes: &[Node], outputs: &[usize]) -> Vec<usize> {
    let mut use_counts = vec![0; nodes.len()];
    outputs.iter().for_each(|&output| use_counts[output] += 1);
    for (index, node) in nodes.iter().enumerate().rev() {
        if use_counts[index] > 0 {
            node.operation.get_operands().iter().for_each(|&operand| use_counts[operand] += 1);
        }
    }
    use_counts
}

/// Returns the nodes of each layer in execution order.
///
/// An operation runs in the first layer in which its operands exist. One without operands is
/// loaded just before its first use, so that few registers are live at once.
fn order_nodes(nodes: &[Node], outputs: &[usize], use_counts: &[usize]) -> Vec<Vec<usize>> {
    let depth = outputs.iter().map(|&output| nodes[output].depth).max().unwrap_or(0);
    let mut layers = vec![Vec::new(); depth + 1];
    for (index, node) in nodes.iter().enumerate().filter(|&(index, _)| use_counts[index] > 0) {
        if !node.operation.get_operands().is_empty() {
            layers[node.depth - usize::from(node.operation.is_interactive())].push(index);
        }
    }
    let mut needs_load: Vec<bool> =
        nodes.iter().map(|node| node.operation.get_operands().is_empty()).collect();
    let mut load_sources = |operands: &[usize], layer: &mut Vec<usize>| {
        layer.extend(operands.iter().filter(|&&index| std::mem::take(&mut needs_load[index])));
    };
    for layer in &mut layers {
        for index in std::mem::take(layer) {
            load_sources(nodes[index].operation.get_operands(), layer);
            layer.push(index);
        }
    }
    load_sources(outputs, &mut layers[depth]);
    layers
}
