use std::{fs, os::unix::fs::PermissionsExt};

use splice_api::Directive;
use splice_proto::id::{InstanceId, ServiceId};

use super::*;

/// Each file's name and content.
const FILES: [(&str, &str); 20] = [
    ("start", "#!/bin/sh\ncat state.db\nexec \"$(dirname $0)/splice\" sidecar -- python3 app.py"),
    ("start.sh", "splice sidecar -- node main"),
    ("splice", ""),
    ("bin/splice", ""),
    ("opt/splice", ""),
    ("lib/libc.so.6", ""),
    ("bin/node", ""),
    ("App.JS", "import { a } from './lib/a';"),
    ("lib/a.js", "const b = require(\"../lib/a.js\") && require('b');"),
    ("node_modules/b/package.json", "{\"main\": \"dist/main.js\"}"),
    ("node_modules/b/dist/main.js", ""),
    ("app.py", "\u{feff}import os, game.rules as rules\r\n"),
    ("game/__init__.py", ""),
    ("game/rules.py", "def run():\n    from . import (\n  score,\n)"),
    ("game/score.py", ""),
    ("game/unused.py", ""),
    ("server", ""),
    ("state.db", ""),
    ("state", ""),
    ("package-lock.json", ""),
];

fn compute_digest(command: &[&str], changed_file: &str) -> u64 {
    compute_digest_in(tempfile::tempdir().unwrap().path(), &[], command, changed_file, None)
}

/// Returns the digest of `command` in `directory`, in which only `changed_file` differs.
fn compute_digest_in(
    directory: &Path,
    extra_files: &[(&str, &str)],
    command: &[&str],
    changed_file: &str,
    program_digest: Option<u64>,
) -> u64 {
    for &(name, content) in FILES.iter().chain(extra_files) {
        let path = directory.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{content}\n{}", name == changed_file)).unwrap();
    }
    fs::set_permissions(directory.join("bin/node"), fs::Permissions::from_mode(0o755)).unwrap();
    let root = directory.to_str().unwrap();
    let variables = [
        ("PATH", format!("{root}/bin")),
        ("LD_LIBRARY_PATH", "lib".into()),
        ("BINARY", format!("{root}/opt/splice")),
        (PROGRAM_FILES_VARIABLE, "package-lock.json".into()),
    ];
    let assignment = AgentInstance {
        instance_id: InstanceId(1),
        service_id: ServiceId(1),
        service_name: String::new(),
        command: command.iter().map(|&argument| argument.to_owned()).collect(),
        environment: variables.map(|(key, value)| (key.to_owned(), value)).into(),
        working_directory: Some(root.to_owned()),
        addresses: Vec::new(),
        directive: Directive::Run,
        pid: None,
        program_digest,
        running_program_digest: None,
        is_redirect_extended: false,
        is_suspected: false,
        files: None,
        failed_program_digests: Vec::new(),
    };
    ProgramDigests::default().scan_program(&assignment).unwrap().digest
}

#[test]
fn digest_covers_the_content_of_programs_and_not_of_data() {
    for (command, changed_file, is_program) in [
        (["node", "App.JS"].as_slice(), "bin/node", true),
        (&["splice", "sidecar", "--", "node", "--trace", "App.JS"], "App.JS", true),
        (&["sh", "-c", "cd .; exec node 'App.JS'"], "App.JS", true),
        (&["node", "server", "state"], "server", true),
        (&["node", "App.JS"], "package-lock.json", true),
        (&["node", "App.JS"], "node_modules/b/dist/main.js", true),
        (&["node", "app.py"], "game/score.py", true),
        (&["node", "-m", "app:api"], "game/__init__.py", true),
        (&["/bin/sh"], "lib/libc.so.6", true),
        (&["node", "start"], "splice", true),
        (&["node", "start"], "game/score.py", true),
        (&["node", "start.sh"], "bin/splice", true),
        (&["node", "-c", "$BINARY sidecar"], "opt/splice", true),
        (&["node", "start"], "state.db", false),
        (&["node", "app.py"], "game/unused.py", false),
        (&["node", "server", "state"], "state", false),
        (&["node", "state.db"], "state.db", false),
    ] {
        let has_changed = compute_digest(command, changed_file) != compute_digest(command, "");
        assert_eq!(has_changed, is_program, "{changed_file} in {command:?}");
    }
}

#[test]
fn comment_or_message_adds_no_data_file() {
    for source in [
        "/** Loads the scores from `./scores.json`. */",
        "export default a\r\n// Taken from './scores.json'\r\n",
        "console.log('Loaded from \"./scores.json\"', db.from('./scores.json'))",
        "// Not require('./scores.json'), which caches.",
        "\u{feff}/* import scores from './scores.json' */\r\nf(/'/)",
        "#!/usr/bin/env node\nlog(\"use require('./scores.json')\")",
        "let a: number = f(`import('./scores.json')`)",
    ] {
        let (directory, files) =
            (tempfile::tempdir().unwrap(), [("main.js", source), ("scores.json", "")]);
        let [changed, unchanged] = ["scores.json", ""]
            .map(|it| compute_digest_in(directory.path(), &files, &["main.js"], it, None));
        assert_eq!(changed, unchanged, "{source:?}");
    }
}

#[test]
fn digest_of_release_0_4_holds_until_one_of_its_files_changes() {
    let files = [("main.js", "// require('./server')\nimport './typed.js'"), ("typed.ts", "")];
    let directory = tempfile::tempdir().unwrap();
    let compute_digest = |changed_file, expected| {
        compute_digest_in(directory.path(), &files, &["main.js"], changed_file, expected)
    };
    let current_digest = compute_digest("", None);
    let released_files = ["main.js", "package-lock.json", "opt/splice", "server", "typed.ts"];
    let released_files = released_files.map(|name| directory.path().join(name));
    let released_files = released_files.map(|it| (it.clone(), it.metadata().unwrap()));
    let released_digest = ProgramDigests::default().hash_files(&released_files);
    assert_ne!(released_digest, current_digest);
    assert_eq!(compute_digest("", Some(released_digest)), released_digest);
    let changed_digest = compute_digest("typed.ts", None);
    assert_eq!(compute_digest("typed.ts", Some(released_digest)), changed_digest);
}

#[test]
fn deep_nesting_does_not_overflow_the_stack() {
    let source = format!("{}require('./server'){}", "[".repeat(100_000), "]".repeat(100_000));
    let (directory, files) = (tempfile::tempdir().unwrap(), [("main.js", source.as_str())]);
    let [changed, unchanged] = ["server", ""]
        .map(|it| compute_digest_in(directory.path(), &files, &["main.js"], it, None));
    assert_ne!(changed, unchanged);
}

#[test]
fn digest_covers_each_form_of_a_literal_import() {
    const MODULE: &str = "game/score.py";
    const INSTALLED_MODULE: &str = "venv/lib/python3/site-packages/installed.py";
    const EXTENSION_MODULE: &str = "game/fast.cpython-312-x86_64-linux-gnu.so";
    for (program, source, module) in [
        ("run/entry", "#!/usr/bin/env python3\nimport sibling", "run/sibling.py"),
        ("run/entry", "import sibling", "run/sibling.py"),
        ("run/entry", "#!ROOT/venv/bin/python -u\nimport installed", INSTALLED_MODULE),
        ("venv/bin/entry", "#!/bin/sh\n'''exec' python\n' '''\nimport installed", INSTALLED_MODULE),
        ("venv/bin/entry", "#!/usr/bin/python3\nimport editable", "source/editable.py"),
        ("main.py", "from game import (\n  unused,  # (first)\n  score,\n)", MODULE),
        ("main.py", "from game import unused, \\\r\n  score", MODULE),
        ("main.py", "# a \\\nfrom game.score import *", MODULE),
        ("main.py", "import os; from game import(score)", MODULE),
        ("main.py", "try: import game.score", MODULE),
        ("main.py", "importlib.import_module('game.score')", MODULE),
        ("main.py", "from game import fast", EXTENSION_MODULE),
        ("game/main.py", "from .import score", MODULE),
        ("run/www", "#!/usr/bin/env node\nrequire('../lib/a')", "lib/a.js"),
        ("main.js", "import(/* chunk */ `./lib/a.js`)", "lib/a.js"),
        ("main.js", "import b, { // it's a\n a } from './lib/a.js'", "lib/a.js"),
        ("main.js", "export*from'./lib/a.js'", "lib/a.js"),
        ("main.js", "f(' /*', `${a}/*`, `http://a`); import './lib/a.js' /**/", "lib/a.js"),
        ("main.js", "f(`\nDisallow: /*.json`); require('./lib/a.js') /**/", "lib/a.js"),
        ("main.js", "f(/`/, `a /*`); require('./lib/a.js') /**/", "lib/a.js"),
        ("main.js", "f(/`/, '`', ' /*'); require('./lib/a.js') /**/", "lib/a.js"),
        ("main.js", "f(/'/, ' // '); require('./lib/a.js')", "lib/a.js"),
        ("main.js", "f(`${g(`a /*`)}`); import(/** b */ './lib/a.js') /**/", "lib/a.js"),
        ("main.js", "import /**/ { a, // {b}\r\n } /**/ from /**/ './lib/a.js'", "lib/a.js"),
        ("main.js", "// import {\nrequire('./lib/a.js') // } from './b'", "lib/a.js"),
        ("main.js", "@ syntax error ) // \nrequire('./lib/a.js')", "lib/a.js"),
        ("main.js", "`${module.require('./lib/a.js')}`", "lib/a.js"),
        ("main.js", "export { a } from './lib/a.js'", "lib/a.js"),
        ("main.js", "import a from './a.json' with { type: 'json' }", "a.json"),
        ("main.ts", "import a = require('./lib/a.js')", "lib/a.js"),
        ("main.ts", "import { b } from './lib/typed.js'", "lib/typed.ts"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().to_str().unwrap();
        let (source, path_file) = (source.replace("ROOT", root), format!("{root}/source"));
        let files = [
            (program, source.as_str()),
            (module, ""),
            ("venv/pyvenv.cfg", ""),
            ("venv/lib/python3/site-packages/editable.pth", path_file.as_str()),
        ];
        let [changed, unchanged] = [module, ""]
            .map(|it| compute_digest_in(directory.path(), &files, &["node", program], it, None));
        assert_ne!(changed, unchanged, "{source:?}");
    }
}
