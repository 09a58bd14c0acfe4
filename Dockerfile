FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /kivo ./cmd/kivo

# The chart uses the shell and coreutils to copy the client credentials.
FROM debian:stable-slim
COPY --from=build /kivo /usr/local/bin/kivo
RUN ln -s /usr/local/bin/kivo /sbin/mount.kivo
USER 7400:7400
ENTRYPOINT ["kivo"]
