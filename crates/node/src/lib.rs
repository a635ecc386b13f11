//! One server: gateway, holder and voter.
