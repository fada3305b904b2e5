//! Orders two credentials directories by the steps of the cluster's CA rotations.

use std::path::Path;

use super::*;

/// The CAs of one directory.
struct Trust {
    /// The newest first.
    names: Vec<String>,
    /// The CA that signed the directory's certificate.
    signer: String,
    /// The Unix time at which the last of the CAs expires.
    expiry: i64,
}

/// Whether replacing the directory `installed` with `offered` would undo a step of a rotation. Nothing
/// is outdated beside files that cannot be read.
pub fn is_outdated(offered: &Path, installed: &Path) -> Result<bool, CredentialsError> {
    let offered = Trust::read(offered)?;
    Ok(Trust::read(installed).is_ok_and(|installed| offered.precedes(&installed)))
}

impl Trust {
    fn read(directory: &Path) -> Result<Self, CredentialsError> {
        let (path, leaf_path) =
            (directory.join(CA_CERTIFICATE_FILE), directory.join(CERTIFICATE_FILE));
        let leaf = identity::parse_certificate(&files::read_certificates(&leaf_path)?[0]);
        let signer =
            leaf.map_err(|error| CredentialsError::invalid_file(&leaf_path, error))?.authority;
        let mut trust = Self { names: Vec::new(), signer, expiry: 0 };
        for der in files::read_certificates(&path)? {
            let (_, certificate) = x509_parser::parse_x509_certificate(&der)
                .map_err(|error| CredentialsError::invalid_file(&path, error))?;
            trust.names.push(identity::get_common_name(certificate.subject()));
            trust.expiry = trust.expiry.max(certificate.validity().not_after.timestamp());
        }
        Ok(trust)
    }

    fn get_index(&self, name: &String) -> Option<usize> {
        self.names.iter().position(|other| other == name)
    }

    fn precedes(&self, installed: &Self) -> bool {
        let is_installed = |name: &String| installed.names.contains(name);
        match self.get_index(&installed.names[0]) {
            Some(index) => {
                let has_older_signer = (self.get_index(&installed.signer))
                    .is_some_and(|other| Some(other) < self.get_index(&self.signer));
                has_older_signer || !self.names[index..].iter().all(is_installed)
            }
            None if self.names.iter().any(is_installed) => true,
            // One of the two has missed a whole rotation. A later CA expires later.
            None => self.expiry < installed.expiry,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_of_two_rotations_are_ordered_even_if_the_clock_went_back() {
        let steps = ["a:a", "ba:a", "ba:b", "b:b", "cb:b", "cb:c", "c:c"];
        let build_trust = |index: usize| {
            let (names, signer) = steps[index].split_once(':').unwrap();
            let names = names.chars().map(String::from).collect();
            Trust { names, signer: signer.into(), expiry: -(index as i64) }
        };
        for (earlier, later) in
            (0..steps.len()).flat_map(|it| (it..steps.len()).map(move |other| (it, other)))
        {
            let (old, new) = (build_trust(earlier), build_trust(later));
            if old.names.iter().any(|name| new.names.contains(name)) {
                let expected = (earlier < later, false);
                assert_eq!(
                    (old.precedes(&new), new.precedes(&old)),
                    expected,
                    "{earlier} and {later}"
                );
            }
        }
    }
}
