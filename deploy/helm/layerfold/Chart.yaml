apiVersion: v2
name: layerfold
description: A Layerfold cluster, or one maker's key holder
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.30.0-0"
