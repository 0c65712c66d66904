# From the repository's root:  docker build -f deploy/Dockerfile -t shardlog .
# One machine:                 docker run -p 127.0.0.1:7400:7400 -v shardlog:/var/lib/shardlog shardlog
#   A call from outside the container is not on its loopback, so /metrics needs a token (docs/operations/access.md).
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -o /shardlog ./cmd/shardlog

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 7400 shardlog && install -d -o shardlog -m 700 /var/lib/shardlog
COPY --from=build /shardlog /usr/local/bin/shardlog
USER 7400
VOLUME /var/lib/shardlog
EXPOSE 7400
ENTRYPOINT ["shardlog"]
CMD ["up", "--dir", "/var/lib/shardlog/data", "--listen", ":7400", "--insecure-network"]
