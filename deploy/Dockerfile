# One image for both servers and the operator's commands. From the repository's root:
#   docker build -f deploy/Dockerfile -t layerfold .
# 3.14 is the fastest build that is safe: a free-threaded one is not (journal/one-machine.md).
FROM python:3.14-bookworm AS build
COPY pyproject.toml README.md /source/
COPY src /source/src
COPY phone/shared /source/phone/shared
# The wheel of cryptography brings a recent OpenSSL. Built from source it would take the system's slower one.
RUN python -m venv /opt/layerfold \
 && /opt/layerfold/bin/pip install --no-cache-dir --only-binary cryptography '/source[s3]'
COPY scripts/install-etcd.sh /source/
RUN /source/install-etcd.sh /opt/layerfold --strict

FROM python:3.14-slim-bookworm
RUN apt-get update \
 && apt-get install --yes --no-install-recommends tini \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --home-dir /var/lib/layerfold layerfold \
 && install -d -o layerfold -m 700 /etc/layerfold /var/lib/layerfold
COPY --from=build /opt/layerfold /opt/layerfold
ENV PATH=/opt/layerfold/bin:$PATH
USER 10001
WORKDIR /etc/layerfold
EXPOSE 7400 7401 7402 8443 9443
# Process 1 would lose a SIGTERM that came while Python was starting.
ENTRYPOINT ["tini", "-s", "--", "layerfold"]
