# Where the time goes

## The question

It was written before any machine was borrowed. In the customer's layout, 8 instances and 24 disks on separate machines with 3,000 connections, what does a payment on a history wait for,
and which machine is full first? One machine cannot tell: there all processes share the cores and one device, and a round trip costs nothing.
The least that can is 8 machines for instances, 12 hosts of two disks, and 3 for clients: 136 cores.
