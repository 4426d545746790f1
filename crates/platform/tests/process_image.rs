//! Replaces the image of a child process whose other threads write to closed pipes.
//!
//! This test has its own binary, because each child process runs the whole binary again.

use std::{env, io::Write, path::Path, process::Command, sync::mpsc, thread};

use pagestore_platform::replace_process_image;

const CHILD_VARIABLE: &str = "PAGESTORE_TEST_IS_CHILD";

fn replace_image_during_failing_writes() -> ! {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let (_, mut writer) = std::io::pipe().unwrap();
        sender.send(()).unwrap();
        while writer.write(b"x").is_err() {}
    });
    receiver.recv().unwrap();
    let arguments = ["sh", "-c", "exit $EXIT_CODE"].map(Into::into);
    panic!("{}", replace_process_image(Path::new("/bin/sh"), arguments, &[("EXIT_CODE", "42")]));
}

#[test]
fn a_write_to_a_closed_pipe_does_not_end_a_process_that_replaces_its_image() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        replace_image_during_failing_writes();
    }
    for _ in 0..20 {
        let output = Command::new(env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output();
        let status = output.unwrap().status;
        assert_eq!(status.code(), Some(42), "{status}");
    }
}
