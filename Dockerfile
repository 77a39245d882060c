FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /waybill ./cmd/waybill

FROM scratch
# For backups to a public blob store.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /waybill /waybill
USER 65532:65532
EXPOSE 7400 8400
ENTRYPOINT ["/waybill"]
