# From the top of the repository: docker build -f deploy/Dockerfile -t cartwheel .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY scripts/setup scripts/
RUN scripts/setup
COPY . .
RUN scripts/release

FROM debian:bookworm-slim
RUN useradd --uid 10001 --user-group cartwheel && install -d -o cartwheel -m 700 /var/lib/cartwheel
COPY --from=build /src/out/release/image/ /
# For --backup-url.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 10001:10001
VOLUME /var/lib/cartwheel
ENV CARTWHEEL_DATA_DIR=/var/lib/cartwheel/data
EXPOSE 9080/tcp 9080/udp 8080 6379 16379
ENTRYPOINT ["cartwheel"]
CMD ["node"]
