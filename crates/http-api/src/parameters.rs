//! Path and query parameters. An unknown query parameter is an error, because a misspelled `id`
//! or `lsn` would otherwise select the wrong data.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use axum::{
    extract::{FromRequestParts, Path, Query},
    http::request::Parts,
};
use pagestore_protocol::control::DatabaseSelector;
use pagestore_types::{ApiError, DatabaseName, ServerId};
use utoipa::{
    IntoParams, PartialSchema,
    openapi::{
        Required,
        path::{Parameter, ParameterIn},
    },
};

use crate::error::HttpError;

/// The path and query parameters that the handler has not taken yet.
pub(crate) struct Parameters(BTreeMap<String, String>);

impl<S: Send + Sync> FromRequestParts<S> for Parameters {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let Path(mut parameters) =
            Path::<BTreeMap<_, _>>::from_request_parts(parts, state)
                .await
                .map_err(|rejection| ApiError::invalid_argument(rejection.body_text()))?;
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri)
            .map_err(|rejection| ApiError::invalid_argument(rejection.body_text()))?;
        for (name, value) in pairs {
            if parameters.insert(name.clone(), value).is_some() {
                let message = format!("parameter {name:.80?} is given more than once");
                return Err(ApiError::invalid_argument(message).into());
            }
        }
        Ok(Self(parameters))
    }
}

/// Refuses every query parameter, for a call that has none.
pub(crate) struct NoParameters;

impl<S: Send + Sync> FromRequestParts<S> for NoParameters {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        Parameters::from_request_parts(parts, state).await?.refuse_remaining()?;
        Ok(Self)
    }
}

impl Parameters {
    pub(crate) fn take_optional<T: FromStr<Err: Display>>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, ApiError> {
        let Some(text) = self.0.remove(name) else { return Ok(None) };
        text.parse().map(Some).map_err(|error| {
            ApiError::invalid_argument(format!("{name} {text:.80?} is invalid: {error}"))
        })
    }

    pub(crate) fn take_bounded(&mut self, name: &str, limit: u64) -> Result<Option<u64>, ApiError> {
        match self.take_optional(name)? {
            Some(value) if value > limit => {
                Err(ApiError::invalid_argument(format!("{name} {value} exceeds the limit {limit}")))
            }
            value => Ok(value),
        }
    }

    pub(crate) fn take_required<T: FromStr<Err: Display>>(
        &mut self,
        name: &str,
    ) -> Result<T, ApiError> {
        let missing_error = || ApiError::invalid_argument(format!("parameter {name} is missing"));
        self.take_optional(name)?.ok_or_else(missing_error)
    }

    /// Takes the last parameters of a call on a database.
    pub(crate) fn into_database(mut self) -> Result<DatabaseSelector, ApiError> {
        let name: DatabaseName = self.take_required::<String>("name")?.parse()?;
        let id = self.take_optional::<String>("id")?;
        self.refuse_remaining()?;
        // No name is bound to a malformed id.
        let id = id.map(|id| id.parse()).transpose().map_err(|error: ApiError| {
            ApiError::database_not_found(format!("name {name} is not bound: {}", error.message))
        })?;
        Ok(DatabaseSelector { name: Some(name), id })
    }

    /// Takes the last parameter of a call on a server.
    pub(crate) fn into_server(mut self) -> Result<ServerId, ApiError> {
        let id = self.take_required::<String>("id")?.parse()?;
        self.refuse_remaining().map(|()| id)
    }

    /// An empty `cursor` selects the first page of a listing.
    pub(crate) fn take_cursor(&mut self) -> Result<Option<DatabaseName>, ApiError> {
        let cursor = self.take_optional::<String>("cursor")?.filter(|text| !text.is_empty());
        cursor.map(|text| text.parse()).transpose()
    }

    pub(crate) fn refuse_remaining(self) -> Result<(), ApiError> {
        self.0.into_keys().next().map_or(Ok(()), |name| {
            Err(ApiError::invalid_argument(format!("query parameter {name:.80?} is unknown")))
        })
    }
}

/// Documents the parameters that [`Parameters::into_database`] takes.
pub(crate) struct DatabaseParameters;

impl IntoParams for DatabaseParameters {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let describe = |name: &str, location, required, description: &str| {
            let parameter =
                Parameter::builder().name(name).parameter_in(location).required(required);
            parameter.description(Some(description)).schema(Some(String::schema())).build()
        };
        vec![
            describe("name", ParameterIn::Path, Required::True, "The name of the database"),
            describe(
                "id",
                ParameterIn::Query,
                Required::False,
                "The id that `name` must be bound to",
            ),
        ]
    }
}
