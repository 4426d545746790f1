//! Lets flags, environment variables and a TOML file set the same options.
//!
//! Everything is derived from a command's clap definition. The option `--memory-limit` is also the
//! variable `PAGESTORE_MEMORY_LIMIT` and the key `memory_limit`, in that order of precedence. An
//! option marked `hide_env_values` is a secret: process arguments are visible to other users, so
//! its flag is `--NAME-file`.

use std::{
    env,
    ffi::{OsStr, OsString},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{
    Arg, ArgMatches, Command,
    builder::{Resettable, Str},
    parser::ValueSource,
    value_parser,
};

use crate::values::expand_home;

/// The start of a PEM block, as text and in Base64.
const PEM_MARKERS: [&str; 2] = ["-----BEGIN ", "LS0tLS1CRUdJTi"];
const CONFIG_OPTION: &str = "config";
/// Its file may be the nodes' `admin_token_file`, which has a second line during a rotation.
const TOKEN_OPTION: &str = "token";

/// Adds `--config` and an environment variable for each option to a node command.
pub fn add_option_sources(command: Command) -> Command {
    let config_option = Arg::new(CONFIG_OPTION)
        .long(CONFIG_OPTION)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None)
        .help("A TOML file with options. The key of --log-level is log_level, and so on");
    add_secret_files(command.arg(config_option).mut_args(|option| match option.get_long() {
        Some(flag) if option.get_env().is_none() => {
            let variable = format!("PAGESTORE_{}", convert_to_key(flag).to_uppercase());
            option.env(variable)
        }
        _ => option,
    }))
}

/// Hides each secret option `--NAME`, and adds `--NAME-file` unless the command defines it.
pub fn add_secret_files(mut command: Command) -> Command {
    for secret in command.clone().get_arguments().filter(|option| is_secret(option)) {
        let flag = get_secret_file_flag(secret);
        command = command.mut_arg(secret.get_id(), |option| option.hide(true));
        if command.get_arguments().any(|option| option.get_long() == Some(&flag)) {
            continue;
        }
        let variable = secret.get_env().unwrap_or_default().display();
        let description = secret.get_help().map(ToString::to_string).unwrap_or_default();
        let heading = secret.get_help_heading().map(|text| Str::from(text.to_owned()));
        let file_option = Arg::new(flag.clone())
            .long(flag)
            .env(format!("{variable}_FILE"))
            .value_name("FILE")
            .value_parser(value_parser!(PathBuf))
            .global(secret.is_global_set())
            .help_heading(Resettable::from(heading))
            .help(format!("{description}. Read from FILE, or set directly by {variable}"));
        command = command.arg(file_option);
    }
    command
}

/// Parses `arguments`, and takes the options that they and the environment leave unset from the
/// configuration file and from secret files. A usage error is returned as a [`clap::Error`].
pub fn parse_arguments(root: &Command, mut arguments: Vec<OsString>) -> Result<ArgMatches> {
    for (index, argument) in arguments.iter().enumerate() {
        refuse_pem_text(&argument.to_string_lossy())
            .with_context(|| format!("argument {index}"))?;
    }
    for (name, value) in env::vars_os() {
        if is_option_variable(root, &name) {
            refuse_pem_text(&value.to_string_lossy())
                .with_context(|| name.display().to_string())?;
        }
    }
    let mut lenient_root = root.clone().ignore_errors(true);
    lenient_root.build();
    let mut config_path = None;
    if let Ok(root_matches) = lenient_root.clone().try_get_matches_from(&arguments) {
        let (mut command, mut matches) = (&lenient_root, &root_matches);
        while let Some((name, subcommand_matches)) = matches.subcommand()
            && let Some(subcommand) = command.find_subcommand(name)
        {
            (command, matches) = (subcommand, subcommand_matches);
        }
        config_path = matches.try_get_one::<PathBuf>(CONFIG_OPTION).ok().flatten().cloned();
        let end_of_flags =
            arguments.iter().position(|word| word == "--").unwrap_or(arguments.len());
        let flags = collect_file_flags(command, matches, config_path.as_deref())?;
        arguments.splice(end_of_flags..end_of_flags, flags.into_iter().map(OsString::from));
    }
    root.clone().try_get_matches_from(arguments).map_err(|mut error| {
        if let Some(path) = config_path {
            let tip = format!("options are also read from {}", path.display());
            let tips = clap::error::ContextValue::StyledStrs(vec![tip.into()]);
            error.insert(clap::error::ContextKind::Suggested, tips);
        }
        error.into()
    })
}

/// No option takes PEM text, and the error for such a path or flag would quote a private key.
fn refuse_pem_text(text: &str) -> Result<()> {
    ensure!(
        !PEM_MARKERS.iter().any(|marker| text.contains(marker)),
        "it has PEM text; store that in a file, and give its path"
    );
    Ok(())
}

fn is_option_variable(command: &Command, name: &OsStr) -> bool {
    command.get_arguments().any(|option| option.get_env() == Some(name))
        || command.get_subcommands().any(|subcommand| is_option_variable(subcommand, name))
}

/// Returns the flags that are equivalent to the configuration file and the secret files.
fn collect_file_flags(
    command: &Command,
    matches: &ArgMatches,
    config_path: Option<&Path>,
) -> Result<Vec<String>> {
    let get_source = |option: &Arg| matches.value_source(option.get_id().as_str());
    let is_set = |option: &Arg| get_source(option) > Some(ValueSource::DefaultValue);
    let mut settings = match config_path {
        Some(path) => read_config_file(command, path)
            .with_context(|| format!("configuration file {}", path.display()))?,
        None => toml::Table::new(),
    };

    let mut flags = Vec::new();
    for secret in command.get_arguments().filter(|option| is_secret(option)) {
        let flag = secret.get_long().unwrap_or_default();
        let file_flag = get_secret_file_flag(secret);
        if get_source(secret) == Some(ValueSource::CommandLine) {
            bail!(
                "--{flag} would be visible to other users in the process list; use --{file_flag} \
                 FILE or the variable {}",
                secret.get_env().unwrap_or_default().display()
            );
        }
        let (key, file_key) = (convert_to_key(flag), convert_to_key(&file_flag));
        // A generated option has its flag as its id. A command reads its own file option.
        if let Some(file_option) = command.get_arguments().find(|it| it.get_id() == &file_key) {
            let is_ambiguous = match is_set(secret) || is_set(file_option) {
                true => {
                    settings.retain(|name, _| name != key && name != file_key);
                    get_source(secret) == get_source(file_option)
                }
                false => settings.contains_key(&key) && settings.contains_key(&file_key),
            };
            ensure!(!is_ambiguous, "{key} and {file_key} have the same source; set only one");
            continue;
        }
        let configured_path = settings.remove(&file_key);
        let path = match matches.try_get_one::<PathBuf>(&file_flag).ok().flatten() {
            Some(path) => Some(path.clone()),
            None if is_set(secret) => None,
            None => configured_path.as_ref().map(format_value).transpose()?.map(PathBuf::from),
        };
        if let Some(path) = path.map(expand_home).transpose()? {
            let value = read_secret_file(&path, flag == TOKEN_OPTION)
                .with_context(|| format!("cannot read --{file_flag} {}", path.display()))?;
            settings.remove(&key);
            flags.push(format!("--{flag}={value}"));
        }
    }

    for option in command.get_arguments().filter(|option| !is_set(option)) {
        let Some(flag) = option.get_long() else { continue };
        let key = convert_to_key(flag);
        if let Some(value) = settings.get(&key) {
            flags.extend(convert_to_flags(option, flag, value).with_context(|| {
                format!("key {key} in {}", config_path.unwrap_or(Path::new("")).display())
            })?);
        }
    }
    Ok(flags)
}

/// Returns the first nonempty line. An empty file must not select a secret from another source.
pub fn read_secret_file(path: &Path, allows_more_lines: bool) -> Result<String> {
    let content = fs::read_to_string(path)?;
    let lines = content.trim_start_matches('\u{feff}').lines().map(str::trim);
    match lines.filter(|line| !line.is_empty()).collect::<Vec<_>>()[..] {
        [value] => Ok(value.to_owned()),
        [value, ..] if allows_more_lines => Ok(value.to_owned()),
        ref values => bail!("the file has {} nonempty lines; expected 1", values.len()),
    }
}

fn read_config_file(command: &Command, path: &Path) -> Result<toml::Table> {
    let text = fs::read_to_string(path)?;
    // The parser's own rendering quotes the line, which may hold a secret.
    let settings: toml::Table = text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        anyhow::anyhow!("line {line_number}: {}", error.message())
    })?;
    refuse_pem_text(&format!("{settings:?}"))?;
    let flags = command.get_arguments().filter_map(Arg::get_long);
    let known_keys: Vec<_> =
        flags.filter(|flag| ![CONFIG_OPTION, "help"].contains(flag)).map(convert_to_key).collect();
    if let Some(key) = settings.keys().find(|key| !known_keys.contains(key)) {
        bail!("key {key:?} is unknown; the keys are {}", known_keys.join(", "));
    }
    Ok(settings)
}

fn convert_to_flags(option: &Arg, flag: &str, value: &toml::Value) -> Result<Vec<String>> {
    if !option.get_action().takes_values() {
        let is_enabled = value.as_bool().context("the value must be true or false")?;
        return Ok(Vec::from_iter(is_enabled.then(|| format!("--{flag}"))));
    }
    let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    values.iter().map(|value| Ok(format!("--{flag}={}", format_value(value)?))).collect()
}

fn format_value(value: &toml::Value) -> Result<String> {
    match value {
        toml::Value::String(text) => Ok(text.clone()),
        toml::Value::Array(_) | toml::Value::Table(_) => {
            bail!("expected a string, a number or a boolean, found a nested {}", value.type_str())
        }
        scalar => Ok(scalar.to_string()),
    }
}

fn is_secret(option: &Arg) -> bool {
    option.is_hide_env_values_set()
}

fn get_secret_file_flag(secret: &Arg) -> String {
    format!("{}-file", secret.get_long().unwrap_or_default())
}

fn convert_to_key(flag: &str) -> String {
    flag.replace('-', "_")
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[derive(Debug, PartialEq, Args)]
    struct TestOptions {
        #[arg(long)]
        test_count: u32,
        #[arg(long, value_delimiter = ',')]
        test_peers: Vec<String>,
        #[arg(long)]
        test_switch: bool,
        #[arg(long, hide_env_values = true)]
        test_secret: Option<String>,
    }

    fn parse_options(config_text: &str, flags: &[&str]) -> Result<TestOptions> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, config_text)?;
        let node = add_option_sources(TestOptions::augment_args(Command::new("node")));
        let words = ["pagestore", "node", "--config", file.path().to_str().unwrap()];
        let arguments = words.iter().chain(flags).map(OsString::from).collect();
        let matches = parse_arguments(&Command::new("pagestore").subcommand(node), arguments)?;
        Ok(TestOptions::from_arg_matches(matches.subcommand().unwrap().1)?)
    }

    fn get_error(config_text: &str, flags: &[&str]) -> String {
        format!("{:#}", parse_options(config_text, flags).unwrap_err())
    }

    #[test]
    fn file_with_crlf_and_byte_order_mark_sets_every_kind_of_option() {
        let text = "\u{feff}test_count = 3\r\n\r\ntest_peers = ['a', 'b']\r\ntest_switch = true\r\n\
                    test_secret = '-s'\r\n";
        let expected = TestOptions {
            test_count: 3,
            test_peers: vec!["a".into(), "b".into()],
            test_switch: true,
            test_secret: Some("-s".into()),
        };
        assert_eq!(parse_options(text, &[]).unwrap(), expected);
    }

    #[test]
    fn flag_replaces_the_file_value() {
        let flags = ["--test-count=4", "--test-peers=c"];
        let options = parse_options("test_count = 3\ntest_peers = ['a']", &flags).unwrap();
        assert_eq!((options.test_count, options.test_peers), (4, vec!["c".to_owned()]));
    }

    #[test]
    fn errors_name_the_cause() {
        assert!(get_error("test_cuont = 3", &[]).contains("key \"test_cuont\" is unknown"));
        assert!(get_error("test_count = -1", &[]).contains("invalid value '-1' for '--test-count"));
        assert!(get_error("test_switch = 'yes'", &[]).contains("key test_switch in"));
        assert!(get_error("", &[]).contains("--test-count"));
    }

    #[test]
    fn syntax_error_gives_the_line_without_quoting_it() {
        let error = get_error("test_count = 3\ntest_secret = hunter2", &[]);
        assert!(error.contains("line 2") && !error.contains("hunter2"), "{error}");
    }

    #[test]
    fn secret_file_must_have_exactly_one_nonempty_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("test_count = 1\ntest_secret_file = {:?}", file.path());
        for (content, line_count) in [("", 0), ("\u{feff}\r\n", 0), ("hunter2\nhunter3\n", 2)] {
            fs::write(&file, content).unwrap();
            let error = get_error(&text, &[]);
            assert!(error.contains(&format!("has {line_count} nonempty lines")), "{error}");
            assert!(error.contains("--test-secret-file") && !error.contains("hunter"), "{error}");
        }
    }

    #[test]
    fn secret_comes_from_a_file_and_never_from_a_flag() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "hunter2\r\n").unwrap();
        let text = format!("test_count = 1\ntest_secret_file = {:?}", file.path());
        assert_eq!(parse_options(&text, &[]).unwrap().test_secret.as_deref(), Some("hunter2"));
        let error = get_error("test_count = 1", &["--test-secret=hunter2"]);
        assert!(error.contains("--test-secret-file") && !error.contains("hunter2"), "{error}");
    }

    #[test]
    fn an_error_quotes_no_private_key() {
        parse_options("# -----BEGIN PRIVATE KEY-----\ntest_count = 1", &[]).unwrap();
        for key in ["-----BEGIN PRIVATE KEY----- secret", "LS0tLS1CRUdJTiBQUklWQVRFsecret"] {
            let config_text = format!("test_count = 1\ntest_secret_file = '{key}'");
            for result in
                [parse_options("", &["--test-count", key]), parse_options(&config_text, &[])]
            {
                let message = format!("{:#}", result.unwrap_err());
                assert!(
                    message.contains("has PEM text") && !message.contains("secret"),
                    "{message}"
                );
            }
        }
    }
}
