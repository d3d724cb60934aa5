# deaddrop-server operator nodes --targets prints this file. The nodes label their metrics themselves.
- targets: ["10.0.0.1:9100", "10.0.0.1:9101", "10.0.0.2:9100", "10.0.0.2:9101", "10.0.0.3:9100", "10.0.0.3:9101"]
