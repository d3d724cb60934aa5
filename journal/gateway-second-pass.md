# Outcomes from two gateways

Measurements of the second pass over the gateways, against a4e442c.
