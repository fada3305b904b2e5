//! Finds the guests' disks in a domain's XML, and replaces their export names and aliases without
//! changing another byte.

use std::{ops::Range, path::PathBuf};

use anyhow::ensure;
use qvol_admin::GuestExport;
use qvol_core::BLOCK_SIZE;
use roxmltree::{Document, Node};

const ALIAS_PREFIX: &str = "ua-qvol-";

/// An NBD source of a disk, whose export name is a guest's.
#[derive(Clone, Debug, PartialEq)]
pub struct DomainDisk {
    pub export: GuestExport,
    /// The disk is read-only, as every CD-ROM is, or the source is one of its backing stores.
    pub is_read_only: bool,
    pub is_shareable: bool,
    /// Its alias is from [`Domain::renew_aliases`].
    pub has_generated_alias: bool,
    /// The guest sees the volume's own bytes, without an image format or QEMU's encryption.
    pub is_raw: bool,
    pub is_tcp: bool,
    pub socket_path: Option<PathBuf>,
    pub has_reconnect: bool,
    /// The disk's name in the guest, such as `vda`, and the source's `index`. Only a running domain has that.
    pub target: Option<(String, u32)>,
}

/// The byte ranges of a disk in the XML.
struct DiskRanges {
    export_name: Range<usize>,
    /// The `<alias>` element, or where one can be inserted. `None` if the alias must stay as it is.
    alias: Option<Range<usize>>,
}

pub struct Domain {
    xml: String,
    disks: Vec<(DomainDisk, DiskRanges)>,
    new_aliases: Vec<(Range<usize>, String)>,
    /// The serials of the shareable disks that have no guest's export name, but the printed block size.
    /// `virsh migrate --xml` may have put them in the place of qvol disks.
    pub foreign_shareable_serials: Vec<String>,
}

fn find_child<'a>(node: Node<'a, 'a>, name: &str) -> Option<Node<'a, 'a>> {
    node.children().find(|child| child.has_tag_name(name))
}

fn parse_source(disk: Node, source: Node) -> Option<(DomainDisk, DiskRanges)> {
    if !source.has_tag_name("source") || source.attribute("protocol") != Some("nbd") {
        return None;
    }
    let name = source.attribute_node("name")?;
    let host = find_child(source, "host");
    let transport = host.and_then(|host| host.attribute("transport"));
    let alias = find_child(disk, "alias");
    let alias_name = alias.and_then(|it| it.attribute("name")).unwrap_or_default();
    let has_generated_alias = alias_name.starts_with(ALIAS_PREFIX);
    // The guest sees the alias of a SCSI disk without a serial, as its device id.
    let is_alias_visible = find_child(disk, "serial").is_none()
        && find_child(disk, "target").and_then(|it| it.attribute("bus")) == Some("scsi");
    let is_alias_replaceable = source.parent() == Some(disk)
        && !is_alias_visible
        && (has_generated_alias || !alias_name.starts_with("ua-"));
    let alias_range = alias.map_or(source.range().end..source.range().end, |it| it.range());
    let disk = DomainDisk {
        export: name.value().parse().ok()?,
        is_read_only: find_child(disk, "readonly").is_some()
            || disk.attribute("device") == Some("cdrom")
            || source.ancestors().any(|ancestor| ancestor.has_tag_name("backingStore")),
        is_raw: find_child(disk, "driver")
            .and_then(|it| it.attribute("type"))
            .is_none_or(|it| it == "raw")
            && [disk, source].iter().all(|it| find_child(*it, "encryption").is_none()),
        is_shareable: find_child(disk, "shareable").is_some(),
        has_generated_alias,
        target: find_child(disk, "target").and_then(|target| {
            Some((target.attribute("dev")?.into(), source.attribute("index")?.parse().ok()?))
        }),
        is_tcp: transport != Some("unix"),
        socket_path: host.and_then(|host| host.attribute("socket")).map(PathBuf::from),
        has_reconnect: find_child(source, "reconnect")
            .is_some_and(|it| it.attribute("delay").is_some_and(|delay| delay != "0")),
    };
    let alias = is_alias_replaceable.then_some(alias_range);
    Some((disk, DiskRanges { export_name: name.range_value(), alias }))
}

fn find_foreign_shareable_serial(disk: Node) -> Option<String> {
    let block_size = find_child(disk, "blockio")?.attribute("physical_block_size")?;
    let is_foreign = disk.children().all(|it| parse_source(disk, it).is_none());
    let is_selected = is_foreign
        && block_size.parse() == Ok(BLOCK_SIZE)
        && find_child(disk, "shareable").is_some()
        && find_child(disk, "readonly").is_none();
    find_child(disk, "serial")?.text().filter(|_| is_selected).map(String::from)
}

impl Domain {
    pub fn parse(xml: String) -> anyhow::Result<Self> {
        let document = Document::parse(&xml)?;
        let root = document.root_element();
        ensure!(root.has_tag_name("domain"), "its root element is <{}>", root.tag_name().name());
        let devices = find_child(root, "devices").into_iter().flat_map(|it| it.children());
        let elements = devices.filter(|device| device.has_tag_name("disk"));
        let foreign_shareable_serials =
            elements.clone().filter_map(find_foreign_shareable_serial).collect();
        let disks = elements
            .flat_map(|disk| disk.descendants().filter_map(move |it| parse_source(disk, it)))
            .collect();
        Ok(Self { xml, disks, new_aliases: Vec::new(), foreign_shareable_serials })
    }

    /// Returns the disks that `is_selected`, and each export name only once.
    pub fn list_disks(&self, is_selected: impl Fn(&DomainDisk) -> bool) -> Vec<DomainDisk> {
        let mut disks = Vec::<DomainDisk>::new();
        for (disk, _) in &self.disks {
            if is_selected(disk) && disks.iter().all(|other| other.export != disk.export) {
                disks.push(disk.clone());
            }
        }
        disks
    }

    pub fn rename_export(&mut self, old: &GuestExport, new: &GuestExport) {
        for (disk, _) in self.disks.iter_mut().filter(|(disk, _)| disk.export == *old) {
            disk.export = new.clone();
        }
    }

    /// Gives each writable disk of `exports` a random alias, unless it has the user's own.
    pub fn renew_aliases(&mut self, exports: &[GuestExport]) {
        let writable = self
            .disks
            .iter()
            .filter(|(disk, _)| !disk.is_read_only && exports.contains(&disk.export));
        self.new_aliases = (writable.filter_map(|(_, ranges)| ranges.alias.clone()))
            .map(|range| {
                (range, format!("<alias name='{ALIAS_PREFIX}{:016x}'/>", fastrand::u64(..)))
            })
            .collect();
    }

    pub fn format_xml(&self) -> String {
        // No character of an export name needs an escape.
        let names =
            self.disks.iter().map(|(disk, it)| (it.export_name.clone(), disk.export.to_string()));
        let mut edits = Vec::from_iter(names.chain(self.new_aliases.iter().cloned()));
        edits.sort_by_key(|(range, _)| range.start);
        let mut xml = self.xml.clone();
        for (range, text) in edits.into_iter().rev() {
            xml.replace_range(range, &text);
        }
        xml
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const XML: &str = r#"<?xml version="1.0"?>
<domain xmlns:q='urn:q'><name>é &amp; a:0000000000000001@vm</name>
  <!-- <disk><source protocol='nbd' name='a:0000000000000001@vm'/></disk> -->
  <metadata><disk><source protocol='nbd' name='a:0000000000000001@vm'/></disk></metadata>
  <devices>
    <disk><source  name = "FIRST" protocol='nbd'><host transport='unix'/></source></disk>
    <disk><source protocol='nbd' name='plain'/></disk>
    <disk><source protocol='nbd' name='tool@vm'/></disk>
    <disk><source protocol='rbd' name='a:0000000000000001@vm'/></disk>
    <disk><source protocol='nbd' name='b:0000000000000002@vm'/><readonly/></disk>
    <disk device='cdrom'><source protocol='nbd' name='d:0000000000000004@vm'/></disk>
    <disk><serial><![CDATA[<source protocol='nbd' name='a:0000000000000001@vm'/>]]></serial></disk>
    <disk><source file='/overlay'/><backingStore>
      <source protocol='nbd' name='SECOND'><host name='host1'/></source>
    </backingStore></disk>
  </devices><q:arg value='&#10;'/>
</domain>
"#;

    fn build_xml(first: &str, second: &str) -> String {
        XML.replace("FIRST", first).replace("SECOND", second)
    }

    #[test]
    fn only_the_export_names_of_guests_change() {
        let xml = build_xml("a:0000000000000001&#64;vm", "c:0000000000000003@vm+9");
        let mut domain = Domain::parse(xml).unwrap();
        let disks = domain.list_disks(|_| true);
        let summaries =
            disks.iter().map(|it| (&*it.export.volume_name, it.is_read_only, it.is_tcp));
        assert_eq!(
            Vec::from_iter(summaries),
            [("a", false, false), ("b", true, true), ("d", true, true), ("c", true, true)]
        );

        let (first, second) = ("a:0000000000000001@vm+1", "c:0000000000000003@vm+10");
        domain.rename_export(&disks[0].export, &first.parse().unwrap());
        domain.rename_export(&disks[3].export, &second.parse().unwrap());
        assert_eq!(domain.format_xml(), build_xml(first, second));
    }

    #[test]
    fn each_renewal_changes_only_the_aliases_that_nothing_depends_on() {
        let disks = [
            "",
            "<alias name='virtio-disk1'/>",
            "<target bus='scsi'/><serial>a</serial>",
            "<target bus='scsi'/>",
            "<alias name='ua-root'/>",
            "<readonly/>",
        ]
        .map(|it| {
            format!("<disk>{it}<source protocol='nbd' name='a:0000000000000001@vm'/></disk>")
        });
        let renew_aliases = |xml: &str| {
            let mut domain = Domain::parse(xml.to_owned()).unwrap();
            domain.renew_aliases(&["a:0000000000000001@vm".parse().unwrap()]);
            domain.format_xml()
        };
        let first =
            renew_aliases(&format!("<domain><devices>{}</devices></domain>", disks.concat()));
        let second = renew_aliases(&first);
        assert!(first != second && first.len() == second.len(), "{first} became {second}");
        assert!(second.contains(&disks[3..].concat()) && !second.contains("virtio-disk1"));
        let marks =
            Domain::parse(second).unwrap().disks.into_iter().map(|it| it.0.has_generated_alias);
        assert_eq!(Vec::from_iter(marks), [true, true, true, false, false, false]);
    }

    #[test]
    fn only_a_writable_shareable_disk_with_the_printed_block_size_may_replace_a_qvol_disk() {
        let disk = "<source file='/a'/><blockio physical_block_size='4096'/><shareable/>";
        let disks = [
            disk.to_owned(),
            disk.replace("4096", "512"),
            disk.replace("<shareable/>", ""),
            format!("{disk}<readonly/>"),
            disk.replace("file='/a'", "protocol='nbd' name='a:0000000000000001@vm'"),
        ];
        let disks = (disks.iter().enumerate())
            .map(|(index, it)| format!("<disk>{it}<serial>{index}</serial></disk>"));
        let xml = format!("<domain><devices>{}</devices></domain>", String::from_iter(disks));
        assert_eq!(Domain::parse(xml).unwrap().foreign_shareable_serials, ["0"]);
    }

    #[test]
    fn other_documents_are_refused() {
        for xml in ["", "<domain>", "<disk/>", "<!DOCTYPE domain [<!ENTITY a 'b'>]><domain/>"] {
            assert!(Domain::parse(xml.into()).is_err(), "{xml}");
        }
    }
}
