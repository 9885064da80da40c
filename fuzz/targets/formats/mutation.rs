//! Changes one value in a decoded message, so that the result usually decodes and reaches a handler.

use bytes::Bytes;
use ciborium::Value;
use rand::Rng;
use rand::seq::IndexedRandom;

pub fn alter_tree(node: &mut Value, random: &mut impl Rng) {
    match node {
        Value::Integer(number) => {
            let old = u64::try_from(*number).unwrap_or(0);
            let maximum = u64::MAX >> [0, 0, 0, 1, 32, 32, 48, 56].choose(random).unwrap();
            let step = random.random_range(1..=40);
            let near = [old.wrapping_add(1), old.wrapping_sub(1), old.wrapping_add(step)];
            let far = [0, step, maximum, maximum, maximum - 1];
            *number = (*[&near[..], &far].concat().choose(random).unwrap()).into();
        }
        Value::Float(number) => *number = *[f64::NAN, f64::MAX, -1.0].choose(random).unwrap(),
        Value::Bool(flag) => *flag ^= true,
        Value::Bytes(bytes) => alter_bytes(bytes, random),
        Value::Text(text) => {
            *text =
                ["a", "b", "c", "d", "m01", "a1", "unknown", ""].choose(random).unwrap().to_string()
        }
        Value::Array(items) if !items.is_empty() => {
            if let Some(item) = resize_or_select(items, random) {
                alter_tree(item, random);
            }
        }
        Value::Map(fields) if !fields.is_empty() => match resize_or_select(fields, random) {
            Some((_, value)) if random.random_ratio(1, 20) => *value = Value::Null,
            Some((key, _)) if random.random_ratio(1, 5) => alter_tree(key, random),
            Some((_, value)) => alter_tree(value, random),
            None => {}
        },
        _ => {}
    }
}

pub fn alter_attachments(attachments: &mut Vec<Bytes>, random: &mut impl Rng) {
    if attachments.is_empty() {
        attachments.push(Bytes::new());
    } else if let Some(attachment) = resize_or_select(attachments, random) {
        let mut bytes = attachment.to_vec();
        alter_bytes(&mut bytes, random);
        *attachment = bytes.into();
    }
}

fn alter_bytes(bytes: &mut Vec<u8>, random: &mut impl Rng) {
    // Headers are at the start.
    let end = bytes.len().min(*[1, 8, 64, usize::MAX].choose(random).unwrap());
    let index = random.random_range(0..=end);
    match random.random_range(0..4) {
        0 => bytes.truncate(index),
        1 => bytes.resize(bytes.len() + random.random_range(1..=64), 0),
        _ => bytes.get_mut(index).into_iter().for_each(|byte| *byte = random.random()),
    }
}

/// Returns an item of the non-empty `items`, or changes their number.
fn resize_or_select<'a, T: Clone>(
    items: &'a mut Vec<T>,
    random: &mut impl Rng,
) -> Option<&'a mut T> {
    let index = random.random_range(0..items.len());
    match random.random_range(0..16) {
        0 => items.clear(),
        1 => drop(items.remove(index)),
        2 => items.push(items[index].clone()),
        _ => return items.get_mut(index),
    }
    None
}
