//! Converts client errors to the exceptions of `pagestore.errors`.

use pagestore_client::ApiError;
use pyo3::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

pub type Result<T> = std::result::Result<T, Error>;

pub enum Error {
    Api(ApiError),
    Python(PyErr),
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        Self::Api(error)
    }
}

impl From<PyErr> for Error {
    fn from(error: PyErr) -> Self {
        Self::Python(error)
    }
}

impl From<Error> for PyErr {
    fn from(error: Error) -> Self {
        match error {
            Error::Api(error) => Python::attach(|python| {
                create_exception(python, error).map_or_else(|error| error, Self::from_value)
            }),
            Error::Python(error) => error,
        }
    }
}

fn create_exception(python: Python<'_>, error: ApiError) -> PyResult<Bound<'_, PyAny>> {
    let arguments = (error.code.as_str(), error.message, error.final_lsn.map(|lsn| lsn.0));
    python.import("pagestore.errors")?.call_method1("create_error", arguments)
}

pub fn encode_json(value: impl Serialize) -> String {
    serde_json::json!(value).to_string()
}

pub fn decode_json<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_json::from_str(text)
        .map_err(|error| ApiError::invalid_argument(format!("{text} is invalid: {error}")).into())
}
