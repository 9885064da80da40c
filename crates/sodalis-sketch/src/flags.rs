//! Sets over small closed vocabularies, stored as bits and written in JSON as sorted name lists.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A vocabulary of at most 32 values. The order of `ALL` is part of the sketch and result formats.
pub trait Flag: Copy + fmt::Debug + Serialize + DeserializeOwned + 'static {
    const ALL: &'static [Self];

    /// Returns the index of `self` in `ALL`.
    fn get_index(self) -> usize;

    /// Returns the name used in JSON.
    fn get_name(self) -> &'static str;
}

macro_rules! define_flags {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)+ }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[repr(u8)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)+
        }

        impl $crate::flags::Flag for $name {
            const ALL: &'static [Self] = &[$(Self::$variant,)+];

            fn get_index(self) -> usize {
                self as usize
            }

            fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)+
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad($crate::flags::Flag::get_name(*self))
            }
        }
    };
}
pub(crate) use define_flags;

/// A set of the values of `F`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FlagSet<F>(u32, PhantomData<F>);

impl<F: Flag> FlagSet<F> {
    /// Ignores the bits of `bits` at and above `F::ALL.len()`.
    pub fn from_bits(bits: u64) -> Self {
        Self((bits & ((1 << F::ALL.len()) - 1)) as u32, PhantomData)
    }

    /// Returns an integer whose bit `i` is set if the set contains `F::ALL[i]`.
    pub fn to_bits(self) -> u64 {
        self.0.into()
    }

    pub fn insert_flag(&mut self, flag: F) {
        self.0 |= 1 << flag.get_index();
    }

    pub fn contains_flag(self, flag: F) -> bool {
        self.0 >> flag.get_index() & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter_flags(self) -> impl Iterator<Item = F> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let flag = *F::ALL.get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(flag)
        })
    }
}

impl<F> Default for FlagSet<F> {
    fn default() -> Self {
        Self(0, PhantomData)
    }
}

impl<F: Flag> FromIterator<F> for FlagSet<F> {
    fn from_iter<I: IntoIterator<Item = F>>(flags: I) -> Self {
        let mut set = Self::default();
        flags.into_iter().for_each(|flag| set.insert_flag(flag));
        set
    }
}

impl<F: Flag> fmt::Debug for FlagSet<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter_flags()).finish()
    }
}

impl<F: Flag> Serialize for FlagSet<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_flags().collect::<Vec<F>>())
    }
}

impl<'de, F: Flag> Deserialize<'de> for FlagSet<F> {
    /// Rejects a reordered or repeated name, so that a set has one representation.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let flags = Vec::<F>::deserialize(deserializer)?;
        match flags.windows(2).find(|pair| pair[0].get_index() >= pair[1].get_index()) {
            None => Ok(flags.into_iter().collect()),
            Some(pair) => Err(D::Error::custom(format_args!(
                "{:?} after {:?} is repeated or out of canonical order",
                pair[1].get_name(),
                pair[0].get_name()
            ))),
        }
    }
}
