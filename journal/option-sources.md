# Flags, variables and files from one definition

## Problem

Flags, environment variables and a TOML file must set the same options on three node types, with the same validation.

## Options

1. **Derive both `clap::Args` and `serde::Deserialize`, and merge the two values.** Every default and parser is written twice, and a
   merge cannot tell a default from an explicit value unless every field is an `Option`.
2. **Load the file into clap's default values.** A default does not satisfy `required`, skips `requires` and `conflicts_with`, and is
   printed by `--help`, secrets included.
3. **Turn the file into flags.** Parse once leniently to learn what the flags and variables have set, append one flag for each other key
   in the file, and parse again.

## Decision

Option 3, in `crates/cli/src/options.rs`. A node crate declares only a clap struct. The appended flags exist only in memory, so a secret
from a file never reaches the process list. The tables in `docs/reference/configuration.md` come from the same definition, and a test compares them.

The TOML parser's own error message quotes the offending line, which may be `admin_token = ...` without its quotes. Only the line number
and the reason are printed.
