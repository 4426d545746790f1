//! A private certificate authority for the TLS listeners of a cluster.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::{ClusterError, files::create_directory, write_private_file};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_NAME: &str = "ca";
const AUTHORITY_VALIDITY_DAYS: u16 = 20 * 365;

/// The PEM files that one node needs.
#[derive(Clone, Debug)]
pub struct CertificateFiles {
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
    /// The certificate of the authority, which clients need too.
    pub authority_path: PathBuf,
}

impl CertificateFiles {
    fn new(directory: &Path, name: &str) -> Self {
        Self {
            certificate_path: directory.join(format!("{name}.pem")),
            key_path: directory.join(format!("{name}-key.pem")),
            authority_path: directory.join(format!("{AUTHORITY_NAME}.pem")),
        }
    }

    /// Writes the certificate last, so that its presence implies that of the key.
    fn write(&self, certificate: &rcgen::Certificate, key: &KeyPair) -> Result<(), ClusterError> {
        write_private_file(&self.key_path, key.serialize_pem().as_bytes())?;
        fs::write(&self.certificate_path, certificate.pem())
            .map_err(ClusterError::for_file("write", &self.certificate_path))
    }
}

pub struct CertificateAuthority {
    directory: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Loads `ca.pem` and `ca-key.pem` from `directory`, and creates them first if both are absent.
    pub fn load_or_generate(directory: &Path) -> Result<Self, ClusterError> {
        let directory = create_directory(directory)?;
        let files = CertificateFiles::new(&directory, AUTHORITY_NAME);
        if !files.certificate_path.exists() && !files.key_path.exists() {
            let mut parameters =
                create_parameters("pagestore CA", vec![], AUTHORITY_VALIDITY_DAYS)?;
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            let key = KeyPair::generate()?;
            files.write(&parameters.self_signed(&key)?, &key)?;
        }
        let read_text =
            |path| fs::read_to_string(path).map_err(ClusterError::for_file("read", path));
        // The parser's own error may quote the key.
        let key = KeyPair::from_pem(&read_text(&files.key_path)?)
            .map_err(|_| rcgen::Error::CouldNotParseKeyPair)?;
        let issuer = Issuer::from_ca_cert_pem(&read_text(&files.certificate_path)?, key)?;
        Ok(Self { directory, issuer })
    }

    /// Returns the paths for the node `name`, in the authority's directory.
    pub fn get_files(&self, name: &str) -> CertificateFiles {
        CertificateFiles::new(&self.directory, name)
    }

    /// Writes a new key and a server certificate for `hosts`: DNS names or IP addresses.
    pub fn issue_certificate(
        &self,
        files: &CertificateFiles,
        hosts: Vec<String>,
        validity_days: u16,
    ) -> Result<(), ClusterError> {
        let mut parameters = create_parameters("pagestore node", hosts, validity_days)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        files.write(&parameters.signed_by(&key, &self.issuer)?, &key)
    }
}

fn create_parameters(
    common_name: &str,
    hosts: Vec<String>,
    validity_days: u16,
) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // The earlier start tolerates a peer whose clock is behind.
    parameters.not_before = (SystemTime::now() - DAY).into();
    parameters.not_after = (SystemTime::now() + DAY * validity_days.into()).into();
    Ok(parameters)
}
