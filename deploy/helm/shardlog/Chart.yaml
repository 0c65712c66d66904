apiVersion: v2
name: shardlog
description: A real-time event analytics store with exact answers
version: 0.0.1
