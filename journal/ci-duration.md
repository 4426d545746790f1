# The duration of CI

## Problem

From an empty target directory, `.ci/run` took 23 minutes on 32 CPUs. It compiled the workspace five times: for the lints, the tests, the wheel and two earlier releases.
On a loaded machine, the Python suite took 640 s, of which its tests took 61 s. The SQLite recipes took 405 s, of which their tests took 7 s.

## Options

| Option | Result |
|---|---|
| Put the executables of the test build into the wheel | Chosen. The Python suite takes 150 s, or 271 s under load. A `cargo check` replaces what the separate build also showed: that the product compiles without the features that tests enable. |
| Compile better-sqlite3 without optimization, beside the test build | Chosen. Installing the recipes' packages takes 90 s, or 157 s under load, and delays nothing. |
| Build one earlier release instead of two, beside the test build | Chosen: 196 s. Fixtures cover the data of the others. |
| Run the lints in their own target directory | Chosen. Cargo locks a directory for a whole build. |
| Eight suites at once instead of four, and [fewer test binaries](test-harnesses.md) | Chosen, but not measured separately. |
| cargo-nextest | Not tried. A fresh machine would have to build it first, and the builds were the larger cost. |
| Run the fault tests beside the other suites | Not tried. They check time limits, and have [failed on a saturated host](bugs/saturated-host.md). They take 51 s. |

## Result

One run from an empty target directory took 7 min 3 s, with 146 minutes of CPU time. Another took 12 min 6 s beside other builds, at a load average near 100.
