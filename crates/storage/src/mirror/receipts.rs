//! What the disks' servers remember of the writes of logs (invariant 10).

use conclave_disk::Notes;
use conclave_types::DiskId;

use super::Disks;
use crate::Error;

impl Disks {
    /// The highest receipts on the online disks that are `wanted`.
    pub async fn receipts(&self, wanted: impl Fn(DiskId) -> bool) -> Result<Notes, Error> {
        self.catch_up().await?;
        'again: loop {
            let (routes, mut highest) = (self.routes()?, Notes::default());
            let disks = routes.links.keys().copied().filter(|&disk| wanted(disk));
            let ask = |disk| Some(routes.online(disk)?.receipts(&Notes::default()));
            for answer in Vec::from_iter(disks.filter_map(ask)) {
                match answer.await {
                    Ok(receipts) => highest.merge(&receipts),
                    Err(error) => {
                        self.before_retry(&routes, Some(error)).await?;
                        continue 'again;
                    }
                }
            }
            return Ok(highest);
        }
    }

    /// Gives `disk` the receipts for what was copied to it, among others. Returns whether it could, as
    /// [`Disks::copy_to`] does.
    pub async fn hand_on_receipts(&self, disk: DiskId) -> Result<bool, Error> {
        let (receipts, routes) = (self.receipts(|_| true).await?, self.routes()?);
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let receipts = receipts.at_second_hand();
        Ok(client.receipts(&receipts).await.is_ok())
    }
}
