//! Reads the intact rows of a file that redb refuses. The format is version 3 of redb's
//! `docs/design.md`, in which each reference to a page has that page's checksum.

use anyhow::Result;
use sodalis_host::Disk;
use twox_hash::XxHash3_128;

use crate::tables::UntypedTable;

const PAGE_BYTES: u64 = 4096;
const REGION_BYTES: u64 = 4 << 30;
/// Limits a page to 256 MiB, so that a damaged reference cannot exhaust the memory.
const MAX_PAGE_ORDER: u64 = 16;
const LEAF_TYPE: u8 = 1;
const BRANCH_TYPE: u8 = 2;

/// The lengths of a table's keys and values. `None` is a variable length.
pub type FixedWidths = [Option<usize>; 2];
/// Gets a key and its value, or `None` in place of the rows below a damaged page.
pub type RowOrGapVisitor<'a> = dyn FnMut(Option<[&[u8]; 2]>) -> Result<()> + 'a;

pub struct DamagedFile<'a> {
    disk: &'a dyn Disk,
    path: &'a str,
    length: u64,
}

#[derive(Clone, Copy)]
struct PageReference {
    number: u64,
    checksum: u128,
}

/// The page that names the root page of each table, as of one commit.
pub struct TableDirectory(Vec<u8>);

enum Page<'a> {
    Leaf(Vec<[&'a [u8]; 2]>),
    Branch(Vec<PageReference>),
}

fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> Option<[u8; LENGTH]> {
    bytes.get(offset..)?.first_chunk().copied()
}

fn read_reference(bytes: &[u8], number: usize, checksum: usize) -> Option<PageReference> {
    Some(PageReference {
        number: u64::from_le_bytes(read_array(bytes, number)?),
        checksum: u128::from_le_bytes(read_array(bytes, checksum)?),
    })
}

/// Splits `count` fields from `bytes` at `offset`, and advances it. Without a `width`, their end
/// offsets are in an array at `ends_offset`.
fn split_fields<'a>(
    bytes: &'a [u8],
    offset: &mut usize,
    count: usize,
    width: Option<usize>,
    ends_offset: usize,
) -> Option<Vec<&'a [u8]>> {
    let split_field = |index| {
        let end = match width {
            Some(width) => *offset + width,
            None => u32::from_le_bytes(read_array(bytes, ends_offset + 4 * index)?) as usize,
        };
        bytes.get(std::mem::replace(offset, end)..end)
    };
    (0..count).map(split_field).collect()
}

/// Also returns the checksum of `bytes`.
fn parse_page(bytes: &[u8], [key_width, value_width]: FixedWidths) -> Option<(Page<'_>, u128)> {
    let count = usize::from(u16::from_le_bytes(read_array(bytes, 2)?));
    let skip_ends = |offset, width: Option<usize>| offset + width.map_or(4 * count, |_| 0);
    let (page, length) = match bytes[0] {
        LEAF_TYPE => {
            let value_ends = skip_ends(4, key_width);
            let mut offset = skip_ends(value_ends, value_width);
            let keys = split_fields(bytes, &mut offset, count, key_width, 4)?;
            let values = split_fields(bytes, &mut offset, count, value_width, value_ends)?;
            (Page::Leaf(keys.into_iter().zip(values).map(Into::into).collect()), offset)
        }
        BRANCH_TYPE => {
            let (numbers, key_ends) = (8 + 16 * (count + 1), 8 + 24 * (count + 1));
            let read_child = |index| read_reference(bytes, numbers + 8 * index, 8 + 16 * index);
            let mut offset = skip_ends(key_ends, key_width);
            split_fields(bytes, &mut offset, count, key_width, key_ends)?;
            (Page::Branch((0..=count).map(read_child).collect::<Option<_>>()?), offset)
        }
        _ => return None,
    };
    Some((page, XxHash3_128::oneshot(bytes.get(..length)?)))
}

fn parse_intact_page(bytes: &[u8], page: PageReference, widths: FixedWidths) -> Option<Page<'_>> {
    parse_page(bytes, widths).filter(|(_, checksum)| *checksum == page.checksum).map(|it| it.0)
}

impl TableDirectory {
    /// Returns `None` if `table` is absent, and `Some(None)` if it is empty.
    fn find_root(&self, table: &dyn UntypedTable) -> Option<Option<PageReference>> {
        let (Page::Leaf(rows), _) = parse_page(&self.0, [None; 2])? else { return None };
        let [_, definition] = rows.into_iter().find(|row| row[0] == table.get_name().as_bytes())?;
        // Both the row count and the flag of the root are 0, so one damaged byte hides no table.
        let is_empty = read_array(definition, 1)? == [0; 9];
        if is_empty { Some(None) } else { read_reference(definition, 10, 18).map(Some) }
    }

    pub fn contains_table(&self, table: &dyn UntypedTable) -> bool {
        self.find_root(table).is_some()
    }
}

impl<'a> DamagedFile<'a> {
    pub fn open_on_disk(disk: &'a dyn Disk, path: &'a str) -> Result<Self> {
        Ok(Self { disk, path, length: disk.read_file_size(path)? })
    }

    /// Returns the directory of the last commit, if it and the file's header are intact.
    pub fn read_current_directory(&self) -> Result<Option<TableDirectory>> {
        let header = self.read_range(0, PAGE_BYTES)?;
        let read_slot = |flags: &u8| {
            let slot_offset = 64 + 128 * usize::from(flags & 1);
            read_reference(&header, slot_offset + 8, slot_offset + 16)
        };
        let Some(reference) = header.get(9).and_then(read_slot) else { return Ok(None) };
        let bytes = self.read_page(reference)?;
        let is_intact = parse_intact_page(&bytes, reference, [None; 2]).is_some();
        Ok(is_intact.then_some(TableDirectory(bytes)))
    }

    /// Returns every page as a directory, because those of earlier commits stay until their pages
    /// are reused. A page that is none contains no table.
    pub fn scan_directories(&self) -> impl Iterator<Item = Result<TableDirectory>> {
        let read_page = |index| self.read_range(index * PAGE_BYTES, PAGE_BYTES).map(TableDirectory);
        (1..self.length / PAGE_BYTES).map(read_page)
    }

    pub fn has_intact_root(
        &self,
        directory: &TableDirectory,
        table: &dyn UntypedTable,
    ) -> Result<bool> {
        let Some(Some(root)) = directory.find_root(table) else { return Ok(false) };
        Ok(parse_intact_page(&self.read_page(root)?, root, table.get_widths()).is_some())
    }

    /// Visits the rows and the gaps of `table`, in the order of its keys.
    pub fn visit_table(
        &self,
        directory: &TableDirectory,
        table: &dyn UntypedTable,
        visit: &mut RowOrGapVisitor,
    ) -> Result<()> {
        match directory.find_root(table) {
            Some(Some(root)) => self.visit_subtree(root, table.get_widths(), visit),
            Some(None) => Ok(()),
            None => visit(None),
        }
    }

    fn visit_subtree(
        &self,
        root: PageReference,
        widths: FixedWidths,
        visit: &mut RowOrGapVisitor,
    ) -> Result<()> {
        match parse_intact_page(&self.read_page(root)?, root, widths) {
            Some(Page::Leaf(rows)) => rows.into_iter().try_for_each(|row| visit(Some(row))),
            Some(Page::Branch(children)) => {
                children.into_iter().try_for_each(|child| self.visit_subtree(child, widths, visit))
            }
            None => visit(None),
        }
    }

    fn read_page(&self, PageReference { number, .. }: PageReference) -> Result<Vec<u8>> {
        let (order, region) = ((number >> 59).min(MAX_PAGE_ORDER), number >> 20 & 0xF_FFFF);
        let (index, length) = (number & 0xF_FFFF >> order, PAGE_BYTES << order);
        self.read_range(PAGE_BYTES + region * REGION_BYTES + index * length, length)
    }

    /// Returns only the part that lies inside the file.
    fn read_range(&self, offset: u64, length: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length.min(self.length.saturating_sub(offset)) as usize];
        if !bytes.is_empty() {
            self.disk.read_file_at(self.path, offset, &mut bytes)?;
        }
        Ok(bytes)
    }
}
