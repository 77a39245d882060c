apiVersion: v2
name: waybill
description: A replicated, transactional key-value store
version: 0.1.0
kubeVersion: ">=1.28.0-0"
