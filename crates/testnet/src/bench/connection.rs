//! A minimal HTTP/1.1 client for loads. `ApiClient` spends about as much CPU on a request as the node
//! does, so a load that uses it measures the client.

use std::io::Write;

use anyhow::{Context, bail, ensure};
use bytes::{Buf, Bytes};
use cassowary_api::limits::{DEFAULT_CLIENT_TIMEOUT, MAX_CLIENT_RESPONSE_BYTES};
use cassowary_api::schema::Data;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const INITIAL_BUFFER_BYTES: usize = 8 * 1024;
const MAX_HEADER_COUNT: usize = 16;

pub(super) struct Upload {
    pub media_type: &'static str,
    pub body: Bytes,
}

/// One keep-alive connection, with one request in flight.
pub(super) struct LoadConnection {
    stream: TcpStream,
    buffer: Vec<u8>,
}

/// Returns the status code and the position of the body, once `input` holds the response's head.
fn parse_head(input: &[u8]) -> anyhow::Result<Option<(u16, std::ops::Range<usize>)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(input)? else { return Ok(None) };
    let header = response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
    let length: usize = str::from_utf8(header.context("no Content-Length")?.value)?.parse()?;
    ensure!(length <= MAX_CLIENT_RESPONSE_BYTES, "Content-Length is {length}");
    Ok(response.code.map(|code| (code, head_length..head_length + length)))
}

impl LoadConnection {
    /// `url` is `http://HOST:PORT`.
    pub async fn connect(url: &str) -> anyhow::Result<Self> {
        let stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, buffer: Vec::with_capacity(INITIAL_BUFFER_BYTES) })
    }

    /// Returns the body of a response with status 200.
    pub async fn fetch_body(&mut self, path: impl std::fmt::Display) -> anyhow::Result<&[u8]> {
        let (code, body) = self.send_request(path, None).await?;
        ensure!(code == 200, "the node answered {code}: {}", String::from_utf8_lossy(body));
        Ok(body)
    }

    /// Sends a `POST` if there is an `upload`, or else a `GET`. Returns the status and the body.
    pub async fn send_request(
        &mut self,
        path: impl std::fmt::Display,
        upload: Option<Upload>,
    ) -> anyhow::Result<(u16, &[u8])> {
        self.buffer.clear();
        let output: &mut (dyn Write + Send) = &mut self.buffer;
        match &upload {
            None => write!(output, "GET {path} HTTP/1.1\r\nhost: node\r\n\r\n")?,
            Some(Upload { media_type, body }) => {
                write!(
                    output,
                    "POST {path} HTTP/1.1\r\nhost: node\r\ncontent-length: {}\r\n",
                    body.len()
                )?;
                write!(output, "content-type: {media_type}\r\n\r\n")?;
            }
        }
        let exchange = async {
            let body = upload.map(|upload| upload.body).unwrap_or_default();
            self.stream.write_all_buf(&mut Buf::chain(&self.buffer[..], body)).await?;
            self.buffer.clear();
            while self.stream.read_buf(&mut self.buffer).await? > 0 {
                match parse_head(&self.buffer)? {
                    Some((code, body)) if body.end <= self.buffer.len() => return Ok((code, body)),
                    _ => {}
                }
            }
            bail!("the node closed the connection")
        };
        let (code, body) = tokio::time::timeout(DEFAULT_CLIENT_TIMEOUT, exchange).await??;
        Ok((code, &self.buffer[body]))
    }
}

/// Returns the `data` field of a JSON body.
pub(super) fn parse_data<T: DeserializeOwned>(body: &[u8]) -> anyhow::Result<T> {
    // One UTF-8 check of the body is faster than one of each string.
    Ok(serde_json::from_str::<Data<T>>(str::from_utf8(body)?)?.data)
}
