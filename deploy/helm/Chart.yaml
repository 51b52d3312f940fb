apiVersion: v2
name: untaint
description: An Untaint cluster with TLS.
version: 0.4.0
appVersion: 0.4.0
# The pods' index label is on by default from this version.
kubeVersion: '>=1.28.0-0'
