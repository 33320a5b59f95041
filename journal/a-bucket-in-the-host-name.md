# A bucket in the host name

**Decided:** the gateway answers only to an IP address, a name with no dot, and a name that `--host` or its certificate gives. **Status:** holds. **Code:** `s3/src/front/hosts.rs`.

The gateway ignored `Host`. So a put to `trial.gateway.test/results/list.csv` went to the project `results`, in the clear ([PU6](bugs/PU6.md)). The options were weighed by reasoning.

| option | why not |
|---|---|
| Refuse a host that begins with the name of one of the user's projects | A mistyped bucket still goes by its key's first folder. And whoever shares a project named `s3` shuts that user out of `s3.lab.org`. |
| Use the bucket, under a name that the gateway is given | An unknown name must be refused all the same. And the front end reads the bucket from the signed path in several places, each of which would have to agree. It can be added later, and would break nobody. |
| **Refuse each unknown name with a dot** (chosen) | Its price is one option for a gateway behind a proxy, or with a wildcard certificate. The refusal names it. |

A certificate may list its buckets' names beside the gateway's. So one of its names that ends in another does not count. The names are read at the start, and not when the certificate is renewed.
