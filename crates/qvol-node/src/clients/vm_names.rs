//! Finds the VM names of the clients on the Unix socket, for `qvol volume show`.

use std::{
    collections::BTreeSet,
    fs::File,
    io::Read,
    thread::{self, JoinHandle},
};

use qvol_core::ProcessId;

/// Of the processes, and of a name's characters. They bound the host's status.
const MAX_PROCESS_COUNT: usize = 1024;
const MAX_NAME_LENGTH: usize = 128;
const MAX_COMMAND_LINE_BYTES: u64 = 256 << 10;

type Names = Vec<(ProcessId, String)>;

#[derive(Default)]
pub struct VmNames {
    /// Those that the last `reader` was started for.
    processes: BTreeSet<ProcessId>,
    /// A read of `/proc/PID/cmdline` blocks while that process holds its memory map's lock.
    reader: Option<JoinHandle<Names>>,
}

impl VmNames {
    /// Starts to read the names of `processes` if those have changed. Returns the result of an earlier call.
    pub fn poll_names<'a>(
        &mut self,
        processes: impl Iterator<Item = &'a ProcessId>,
    ) -> Option<Names> {
        let names = self.reader.take_if(|it| it.is_finished()).and_then(|it| it.join().ok());
        // Without a start time, `/proc` hides the process or belongs to another pid namespace.
        let visible = BTreeSet::from_iter(processes.filter(|it| it.start_time.is_some()));
        let visible = visible.iter().copied().take(MAX_PROCESS_COUNT);
        if self.reader.is_none() && !visible.clone().eq(&self.processes) {
            let processes = Vec::from_iter(visible.cloned());
            let requested = processes.clone();
            let read_names = move || requested.into_iter().filter_map(read_name).collect();
            self.reader = thread::Builder::new().name("vm-names".into()).spawn(read_names).ok();
            if self.reader.is_some() {
                self.processes = BTreeSet::from_iter(processes);
            }
        }
        names
    }
}

fn read_name(process: ProcessId) -> Option<(ProcessId, String)> {
    let file = File::open(format!("/proc/{}/cmdline", process.pid?.number)).ok()?;
    let mut bytes = Vec::new();
    file.take(MAX_COMMAND_LINE_BYTES).read_to_end(&mut bytes).ok()?;
    Some((process, parse_name(&String::from_utf8_lossy(&bytes))?))
}

/// Parses QEMU's `-name [guest=]NAME[,KEY=VALUE...]`, in which `,,` is a comma.
fn parse_name(command_line: &str) -> Option<String> {
    let mut arguments = command_line.split('\0').skip_while(|it| !["-name", "--name"].contains(it));
    let options = arguments.nth(1)?.replace(",,", "\0");
    let name = (options.split(',').find_map(|option| option.strip_prefix("guest=")))
        .or_else(|| options.split(',').next().filter(|first| !first.contains('=')))?;
    // The name is printed to a terminal.
    let name = name.replace('\0', ",").replace(char::is_control, "?");
    (!name.is_empty()).then(|| name.chars().take(MAX_NAME_LENGTH).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_is_parsed_as_qemu_does_and_has_no_control_characters() {
        for (arguments, expected) in [
            ("-name guest=web,,1,debug-threads=on -S", Some("web,1")),
            ("-m 1G --name web,process=qemu:web", Some("web")),
            ("-name debug-threads=on,guest=a\x1b[2J", Some("a?[2J")),
            ("-name debug-threads=on", None),
            ("-name ", None),
            ("-m 1G", None),
        ] {
            let command_line = format!("qemu {arguments}").replace(' ', "\0");
            assert_eq!(parse_name(&command_line).as_deref(), expected, "{arguments:?}");
        }
    }
}
