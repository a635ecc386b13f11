# Steering by load, and hedging
